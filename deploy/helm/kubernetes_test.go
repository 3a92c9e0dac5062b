package helm_test

// This file runs a real API server, its controllers and Helm on loopback.

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/embed"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

const (
	core  = "/api/v1/namespaces/trial/"
	apps  = "/apis/apps/v1/namespaces/trial/"
	batch = "/apis/batch/v1/namespaces/trial/"

	kubeconfig = `{apiVersion: v1, kind: Config, current-context: c, users: [{name: u, user: {token: trial}}],
  clusters: [{name: c, cluster: {server: %q, certificate-authority: node-ca.pem}}],
  contexts: [{name: c, context: {cluster: c, user: u, namespace: trial}}]}`
)

type object = map[string]any

type kubernetes struct {
	*testing.T
	dir, url, helmPath string
	client             *http.Client
}

func startKubernetes(t *testing.T) *kubernetes {
	server, controllers := clustertest.Tool(t, "kube-apiserver"), clustertest.Tool(t, "kube-controller-manager")
	k := &kubernetes{T: t, dir: t.TempDir(), helmPath: clustertest.Tool(t, "helm")}
	port := clustertest.Ports(t, k.dir)
	k.url = fmt.Sprint("https://127.0.0.1:", port)
	must.Do(must.Get(identity.NewAuthority("kubernetes")).Issue(k.dir,
		identity.Subject{Role: identity.Node, Name: "api", Hosts: []string{"127.0.0.1"}}))
	must.Do(os.WriteFile(k.path("tokens"), []byte("trial,admin,1,system:masters"), 0o600))
	must.Do(os.WriteFile(k.path("kubeconfig"), fmt.Appendf(nil, kubeconfig, k.url), 0o600))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must.Get(os.ReadFile(k.path(identity.NodeCAFile))))
	k.client = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}

	clustertest.Serve(t, k.dir, exec.Command(server, strings.Fields(fmt.Sprintf(`--etcd-servers=%s --secure-port=%d
		--bind-address=127.0.0.1 --advertise-address=127.0.0.1 --endpoint-reconciler-type=none --token-auth-file=tokens
		--tls-cert-file=cert.pem --tls-private-key-file=key.pem --service-cluster-ip-range=10.96.0.0/24
		--service-account-key-file=cert.pem --service-account-signing-key-file=key.pem --service-account-issuer=%s`,
		k.startEtcd(port+1), port, k.url))...))
	k.until("the API server is ready", func() bool { return k.call("GET", "/readyz", nil, nil) == nil })
	clustertest.Serve(t, k.dir, exec.Command(controllers, "--kubeconfig=kubeconfig", "--secure-port=0",
		"--leader-elect=false", "--controllers=statefulset,job,serviceaccount,garbagecollector"))
	must.Do(k.call("POST", "/api/v1/namespaces", object{"metadata": object{
		"name": "trial", "labels": object{"pod-security.kubernetes.io/enforce": "restricted"},
	}}, nil))
	k.until("the controllers run", func() bool { return k.call("GET", core+"serviceaccounts/default", nil, nil) == nil })
	return k
}

func (k *kubernetes) path(names ...string) string {
	return filepath.Join(k.dir, filepath.Join(names...))
}

func (k *kubernetes) startEtcd(port int) string {
	at := func(port int) []url.URL { return []url.URL{{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", port)}} }
	config := embed.NewConfig()
	config.Dir, config.LogOutputs, config.UnsafeNoFsync = k.path("etcd"), []string{os.DevNull}, true
	config.ListenClientUrls, config.AdvertiseClientUrls = at(port), at(port)
	config.ListenPeerUrls, config.AdvertisePeerUrls = at(port+1), at(port+1)
	config.InitialCluster = config.InitialClusterFromName(config.Name)
	server := must.Get(embed.StartEtcd(config))
	k.Cleanup(server.Close)
	<-server.Server.ReadyNotify()
	return at(port)[0].String()
}

func (k *kubernetes) until(what string, isTrue func() bool) {
	k.Helper()
	for ctx := clustertest.Context(k); !isTrue(); time.Sleep(100 * time.Millisecond) {
		if ctx.Err() != nil {
			k.Fatal("gave up waiting until", what)
		}
	}
}

func (k *kubernetes) call(method, path string, body, result any) error {
	request := must.Get(http.NewRequest(method, k.url+path, bytes.NewReader(must.Get(json.Marshal(body)))))
	request.Header.Set("Authorization", "Bearer trial")
	if method == "PATCH" {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := k.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s %s: %s", method, path, text)
	}
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(text, result)
}

// helm takes a command line in which CHART stands for the chart.
func (k *kubernetes) helm(format string, args ...any) (string, error) {
	cmd := exec.CommandContext(k.Context(), k.helmPath,
		strings.Fields(strings.Replace(fmt.Sprintf(format, args...), "CHART", "./sealedsum", 1))...)
	cmd.Env = []string{"HOME=" + k.dir, "KUBECONFIG=" + k.path("kubeconfig")}
	output, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", cmd, err, output)
	}
	return string(output), err
}

func (k *kubernetes) mustHelm(format string, args ...any) string {
	k.Helper()
	output, err := k.helm(format, args...)
	if err != nil {
		k.Fatal(err)
	}
	return output
}

func (k *kubernetes) createSecret(name string, data map[string][]byte) {
	must.Do(k.call("POST", core+"secrets", object{"metadata": object{"name": name}, "data": data}, nil))
}

// createSecretFrom is 'kubectl create secret generic --from-file'.
func (k *kubernetes) createSecretFrom(dir string) {
	data := map[string][]byte{}
	for _, entry := range must.Get(os.ReadDir(dir)) {
		if entry.Type().IsRegular() {
			data[entry.Name()] = must.Get(os.ReadFile(filepath.Join(dir, entry.Name())))
		}
	}
	k.createSecret(filepath.Base(dir), data)
}

func (k *kubernetes) awaitJob(name string) {
	k.Helper()
	var job struct {
		Status struct{ Succeeded, Failed int }
	}
	k.until(name+" has ended", func() bool {
		return k.call("GET", batch+"jobs/"+name, nil, &job) == nil && job.Status.Succeeded+job.Status.Failed > 0
	})
	if job.Status.Failed > 0 {
		k.Fatal(name, "has failed")
	}
}

// awaitRollout is 'kubectl rollout status'.
func (k *kubernetes) awaitRollout(names ...string) {
	k.Helper()
	for _, name := range names {
		k.until(name+" is ready", func() bool {
			var s struct {
				Metadata struct{ Generation int }
				Status   struct{ ObservedGeneration, UpdatedReplicas, ReadyReplicas int }
			}
			isSeen := k.call("GET", apps+"statefulsets/"+name, nil, &s) == nil &&
				s.Status.ObservedGeneration == s.Metadata.Generation
			return isSeen && min(s.Status.UpdatedReplicas, s.Status.ReadyReplicas) == 1
		})
	}
}
