package client_test

import (
	"crypto/x509"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// cached is a cluster that has published round 1, with a real nginx in front of its downloads.
type cached struct {
	*devcluster.Cluster
	t       *testing.T
	dir     string
	nginx   *exec.Cmd
	origins []string
}

func behindNginx(t *testing.T) *cached {
	nginx := needProgram(t, "nginx")
	c := &cached{t: t, dir: publicDir(t)}
	address, spec := freeAddress(c.dir), clustertest.Small()
	spec.Nodes, spec.Federation.Model, spec.Federation.CacheURL = 4, model.Flat(1_000_000), "https://"+address
	spec.Configure = func(node *kit.NodeConfig) {
		node.CacheListen = freeAddress(c.dir)
		c.origins = append(c.origins, node.CacheListen)
	}
	c.Cluster = clustertest.Up(t, spec)
	clustertest.Submit(t, c.Cluster, 1, 0, 1, 2, 3)

	// The configuration is the one that operators are given, with this cluster's addresses.
	writeCertificate(c.dir)
	config := strings.NewReplacer(
		"listen 443", "listen "+address, "/etc/ssl", c.dir, "/var/cache/nginx/sealedsum", c.dir+"/cache",
		"10.0.0.1:7404", c.origins[0], "10.0.0.2:7404", c.origins[1], "10.0.0.3:7404", c.origins[2],
	).Replace(string(must.Get(os.ReadFile("../deploy/nginx-cache.conf"))))
	config = "daemon off; master_process off; pid pid; error_log stderr; events {}\nhttp { access_log off;\n" + config
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		config += kind + "_temp_path " + kind + ";\n"
	}
	c.nginx = exec.Command(nginx, "-e", "stderr", "-p", c.dir, "-c", writeFile(c.dir, "nginx.conf", config+"}"))
	serve(t, address, c.nginx)
	return c
}

// writeCertificate borrows the one that package httptest has for 127.0.0.1.
func writeCertificate(dir string) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	write := func(name, kind string, der []byte) {
		writeFile(dir, name, string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})))
	}
	pair := server.TLS.Certificates[0]
	write("cache.pem", "CERTIFICATE", pair.Certificate[0])
	write("cache.key", "PRIVATE KEY", must.Get(x509.MarshalPKCS8PrivateKey(pair.PrivateKey)))
}

// fetch runs the command, which can be told to trust the cache's certificate. It
// returns how many shards the nodes have sent to banks so far.
func (c *cached) fetch(bank int) (fromNodes int) {
	c.t.Helper()
	cmd := exec.CommandContext(clustertest.Context(c.t), filepath.Join(clustertest.Binaries(c.t), "sealedsum"),
		"fetch", "--kit", c.BankKit(bank), "--round=1", "--wait=1m", "--out", filepath.Join(c.dir, "average"))
	cmd.Env = append(os.Environ(), "SSL_CERT_FILE="+filepath.Join(c.dir, "cache.pem"))
	if output, err := cmd.CombinedOutput(); err != nil {
		c.t.Fatalf("%v: %s", err, output)
	}
	for _, node := range c.Nodes() {
		_, metrics := get(node.AdminURL() + "/metrics")
		for _, count := range regexp.MustCompile(`request_seconds_count{route=".*/aggregate"} (\d+)`).FindAllSubmatch(metrics, -1) {
			fromNodes += must.Get(strconv.Atoi(string(count[1])))
		}
	}
	return fromNodes
}

func get(url string) (status int, body []byte) {
	resp := must.Get(http.Get(url))
	defer resp.Body.Close()
	return resp.StatusCode, must.Get(io.ReadAll(resp.Body))
}

// spoil changes the last byte of every file in the cache.
func (c *cached) spoil() {
	for _, path := range must.Get(filepath.Glob(c.dir + "/cache/*")) {
		data := must.Get(os.ReadFile(path))
		data[len(data)-1] ^= 1
		must.Do(os.WriteFile(path, data, 0o600))
	}
}

func TestBanksDownloadFromACacheWhileItIsSound(t *testing.T) {
	c := behindNginx(t)
	if served := c.fetch(0); served != 0 {
		t.Fatalf("the nodes served %d shards past a sound cache", served)
	}
	served := 0
	for bank, fail := range []func(){
		c.spoil,
		func() { must.Do(c.nginx.Process.Signal(syscall.SIGSTOP)) },
		func() { must.Do(c.nginx.Process.Kill()) },
	} {
		fail()
		before := served
		if served = c.fetch(bank + 1); served == before {
			t.Errorf("after failure %d the nodes served nothing", bank)
		}
	}
}

func TestACacheCanGetNothingButPublishedAggregates(t *testing.T) {
	c := behindNginx(t)
	m := must.Get(clustertest.Operator(t, c.Cluster).Await(clustertest.Context(t), 1, clustertest.Patience)).Manifest
	for _, origin := range c.origins {
		for _, shard := range m.Shards {
			if _, body := get("http://" + origin + api.CachePath + shard.Aggregate.String()); round.HashOf(body) != shard.Aggregate {
				t.Errorf("%s answered %.100q", origin, body)
			}
		}
		for _, path := range []string{api.CachePath + m.Shards[0].Sum.String(), api.CachePath, "/v1/rounds/1/manifest", "/metrics"} {
			if status, _ := get("http://" + origin + path); status != http.StatusNotFound {
				t.Errorf("%s answered %d to %s", origin, status, path)
			}
		}
	}
}
