package client_test

import (
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// These tests put a real Squid and a real HAProxy between a bank and its cluster.

func needProgram(t *testing.T, name string) string {
	for _, path := range []string{name, "/usr/sbin/" + name} {
		if path, err := exec.LookPath(path); err == nil {
			return path
		}
	}
	t.Skipf("SKIPPED: %s is not installed; 'apt-get install %s' adds it", name, name)
	return ""
}

// serve runs a program until the test ends, and returns once it listens at address.
func serve(t *testing.T, address string, cmd *exec.Cmd) {
	output := must.Get(os.Create(filepath.Join(t.TempDir(), "output")))
	cmd.Stdout, cmd.Stderr = output, output
	must.Do(cmd.Start())
	t.Cleanup(func() {
		cmd.Process.Kill()
		cmd.Wait()
		output.Close()
		if t.Failed() {
			t.Logf("%s wrote:\n%s", cmd.Path, must.Get(os.ReadFile(output.Name())))
		}
	})
	for ctx := clustertest.Context(t); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if conn, err := net.Dial("tcp", address); err == nil {
			conn.Close()
			return
		}
	}
	t.Fatalf("%s does not listen", cmd.Path)
}

// publicDir returns a folder that Squid can still read after it has given up root.
func publicDir(t *testing.T) string {
	dir := must.Get(os.MkdirTemp("", "sealedsum-test"))
	must.Do(os.Chmod(dir, 0o755))
	t.Cleanup(func() { devcluster.ReleasePorts(dir); os.RemoveAll(dir) })
	return dir
}

func writeFile(dir, name, text string) string {
	must.Do(os.WriteFile(filepath.Join(dir, name), []byte(text), 0o755))
	return filepath.Join(dir, name)
}

func freeAddress(dir string) string {
	return fmt.Sprint("127.0.0.1:", must.Get(devcluster.ReservePorts(dir)))
}

// behindHAProxy starts a cluster whose nodes banks can reach only at one address. With
// a domain, each node has a host name there. Without, they all have the IP address.
func behindHAProxy(t *testing.T, domain string) *devcluster.Cluster {
	haproxy, dir := needProgram(t, "haproxy"), publicDir(t)
	address := freeAddress(dir)
	_, port, _ := net.SplitHostPort(address)
	spec := clustertest.Small()
	spec.Federation.Model = model.Flat(1_000_000) // several pieces, so several nodes
	spec.Advertise = func(node, link, listen string) (string, error) {
		switch {
		case link != devcluster.BankLink:
			return listen, nil
		case domain == "":
			return address, nil
		}
		return node + domain + ":" + port, nil
	}
	spec.Nodes = 5
	c := clustertest.Up(t, spec)

	// The configuration is the one that operators are given, with this cluster's addresses.
	config := strings.NewReplacer(":443", address, ".sealedsum.example.org", domain).
		Replace(string(must.Get(os.ReadFile("../deploy/haproxy.cfg"))))
	for i, n := range c.Nodes() {
		config = strings.Replace(config, fmt.Sprintf("10.0.0.%d:7400", i+1), n.Listen, 1)
	}
	serve(t, address, exec.Command(haproxy, "-db", "-f", writeFile(dir, "haproxy.cfg", config)))
	return c
}

// startSquid returns the address of a proxy that wants a password, and that alone
// can resolve the hosts under .allowed.test.
func startSquid(t *testing.T) string {
	squid, dir := needProgram(t, "squid"), publicDir(t)
	address := freeAddress(dir)
	config := fmt.Sprintf(`
http_port %s
hosts_file %s
auth_param basic program %s
acl known proxy_auth REQUIRED
acl allowed dstdomain -n .allowed.test
http_access deny !known
http_access allow CONNECT allowed
http_access deny all
visible_hostname proxy.test
dns_nameservers 127.0.0.1
pid_filename none
access_log none
cache_log /dev/null
pinger_enable off
`, address,
		writeFile(dir, "hosts", "127.0.0.1 node-1.allowed.test node-2.allowed.test node-3.allowed.test\n"+
			"127.0.0.1 node-4.allowed.test node-5.allowed.test\n"),
		writeFile(dir, "passwords",
			"#!/bin/sh\nwhile read line; do [ \"$line\" = 'alder secret' ] && echo OK || echo ERR; done\n"))
	serve(t, address, exec.Command(squid, "-N", "-d1", "-f", writeFile(dir, "squid.conf", config)))
	return address
}

func useProxy(t *testing.T, proxy string) {
	for _, name := range []string{"https_proxy", "NO_PROXY", "no_proxy"} {
		t.Setenv(name, "")
	}
	t.Setenv("HTTPS_PROXY", proxy)
}

func playRound(t *testing.T, c *devcluster.Cluster, n uint64) {
	clustertest.Submit(t, c, n, 0, 1, 2, 3)
	a := must.Get(clustertest.Bank(t, c, 0).Fetch(clustertest.Context(t), n, clustertest.Patience))
	if len(a.Manifest.Banks) != 4 {
		t.Errorf("%+v", a.Manifest)
	}
}

// wantFinding runs Check, and expects a finding with some words, and the code of the first failure.
func wantFinding(t *testing.T, kitDir, words string, code error) {
	t.Helper()
	findings := client.Check(clustertest.Context(t), kitDir, client.Options{Patience: clustertest.Patience})
	text := fmt.Sprintf("%+v", findings)
	if !strings.Contains(text, words) || strings.Contains(text, ":secret") ||
		!errors.Is(client.FirstFailure(findings), code) {
		t.Errorf("want %q and the error %v in %s", words, code, text)
	}
}

// readdress changes the addresses in the first bank's kit.
func readdress(c *devcluster.Cluster, url func(i int) string) {
	var nodes []kit.Address
	for i, n := range c.Nodes() {
		nodes = append(nodes, kit.Address{Name: n.Name, URL: url(i)})
	}
	must.Do(kit.SetNodes(c.BankKit(0), nodes))
}

func TestOneAddressThatRoutesByNodeName(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	c := behindHAProxy(t, "")
	playRound(t, c, 1)
	// A node's failure must not be held against the others at its address.
	must.Do(c.Stop(clustertest.Context(t), "node-2"))
	playRound(t, c, 2)
	wantFinding(t, c.BankKit(0), "4 of 5 nodes answered", nil)
}

func TestProxyAndOneAddressThatRoutesByHostName(t *testing.T) {
	proxy, c := startSquid(t), behindHAProxy(t, ".allowed.test")
	useProxy(t, "http://alder:secret@"+proxy)
	playRound(t, c, 1)
	wantFinding(t, c.BankKit(0), "5 of 5 nodes answered through the proxy", nil)
	must.Do(c.Stop(clustertest.Context(t), "node-2"))
	playRound(t, c, 2)

	useProxy(t, "http://"+proxy)
	wantFinding(t, c.BankKit(0), "put your name and password in HTTPS_PROXY", client.ErrUnavailable)
	useProxy(t, "http://"+freeAddress(publicDir(t)))
	wantFinding(t, c.BankKit(0), "the proxy cannot be reached", client.ErrUnavailable)
	useProxy(t, "http://alder:secret@"+proxy)
	readdress(c, func(int) string { return "https://elsewhere.test" })
	wantFinding(t, c.BankKit(0), "allow CONNECT", client.ErrUnavailable)
}

// A host name takes another path through TLS than an IP address, and each must refuse
// whatever is not the node.
func TestOnlyTheRightNodeIsAccepted(t *testing.T) {
	c, stranger := clustertest.Up(t, clustertest.Small()), clustertest.Up(t, clustertest.Small())
	inspector := httptest.NewUnstartedServer(nil)
	inspector.Config.ErrorLog = log.New(io.Discard, "", 0)
	inspector.StartTLS()
	defer inspector.Close()
	for _, host := range []string{"127.0.0.1", "localhost"} {
		at := func(url string) string { return strings.Replace(url, "127.0.0.1", host, 1) }
		readdress(c, func(i int) string { return at(c.Nodes()[i].URL) })
		wantFinding(t, c.BankKit(0), "3 of 3 nodes answered", nil)
		readdress(c, func(i int) string { return at(c.Nodes()[(i+1)%3].URL) })
		wantFinding(t, c.BankKit(0), "must route by host name", client.ErrUnavailable)
		readdress(c, func(i int) string { return at(stranger.Nodes()[i].URL) })
		wantFinding(t, c.BankKit(0), "not by this federation", client.ErrUnavailable)
		readdress(c, func(int) string { return at(inspector.URL) })
		wantFinding(t, c.BankKit(0), "inspects TLS", client.ErrUnavailable)
	}
}
