// Package s3test gives tests a real S3 server, SeaweedFS, on loopback.
package s3test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
)

// Bucket is the one that a server starts with.
const Bucket = "backups"

const (
	accessKey, secretKey, region = "test", "test-secret", "us-east-1"

	identities = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": "` + accessKey + `", "secretKey": "` + secretKey + `"}]}]}`
)

// Start runs a server until the test ends, and sets the variables that send every call there and nowhere else.
func Start(t testing.TB, setenv func(name, value string)) *minio.Client {
	weed, dir := clustertest.Tool(t, "weed"), t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "s3.json"), []byte(identities), 0o600); err != nil {
		t.Fatal(err)
	}
	args := strings.Fields(`server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none
		-master.volumeSizeLimitMB=64 -volume.max=64 -volume.minFreeSpace=0 -filer.localSocket=filer.sock
		-s3 -s3.config=s3.json -s3.port.iceberg=0 -s3.localSocket=s3.sock`)
	var address string
	for _, part := range []string{"master", "volume", "filer", "s3"} {
		port := clustertest.Ports(t, dir)
		args = append(args, fmt.Sprintf("-%s.port=%d", part, port), fmt.Sprintf("-%s.port.grpc=%d", part, port+1))
		address = fmt.Sprint("127.0.0.1:", port)
	}
	clustertest.Serve(t, dir, exec.Command(weed, args...))
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": "http://" + address, "AWS_ENDPOINT_URL_S3": "", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_SESSION_TOKEN": "", "AWS_REGION": region,
	} {
		setenv(name, value)
	}
	c, err := minio.New(address, &minio.Options{
		Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: region, MaxRetries: 1,
	})
	if err != nil {
		t.Fatal(err)
	}
	for ctx := clustertest.Context(t); ; time.Sleep(100 * time.Millisecond) {
		_ = c.MakeBucket(ctx, Bucket, minio.MakeBucketOptions{}) // The upload shows whether it exists.
		_, err := c.PutObject(ctx, Bucket, "ready", strings.NewReader("."), 1, minio.PutObjectOptions{})
		if err == nil {
			return c
		} else if ctx.Err() != nil {
			t.Fatal("the S3 server has not started:", err)
		}
	}
}
