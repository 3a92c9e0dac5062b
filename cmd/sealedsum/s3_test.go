package main

import (
	"path/filepath"
	"sync"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/rogpeppe/go-internal/testscript"

	"github.com/sealedsum/sealedsum/internal/admin/archive/s3test"
)

// s3 start
// s3 download DIR
//
// Runs an S3 server with the bucket "backups", and sets the AWS_* variables. The second form copies all its objects.
func useS3() func(*testscript.TestScript, bool, []string) {
	var clients sync.Map
	return func(ts *testscript.TestScript, _ bool, args []string) {
		t := ts.Value("t").(testing.TB)
		if args[0] == "start" {
			clients.Store(ts, s3test.Start(t, ts.Setenv))
			return
		}
		started, _ := clients.Load(ts)
		c := started.(*minio.Client)
		for o := range c.ListObjectsIter(t.Context(), s3test.Bucket, minio.ListObjectsOptions{Recursive: true}) {
			ts.Check(o.Err)
			path := filepath.Join(ts.MkAbs(args[1]), o.Key)
			ts.Check(c.FGetObject(t.Context(), s3test.Bucket, o.Key, path, minio.GetObjectOptions{}))
		}
	}
}
