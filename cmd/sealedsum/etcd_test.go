package main

import (
	"fmt"
	"net/url"
	"path/filepath"

	"github.com/rogpeppe/go-internal/testscript"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
)

// etcd DIR
//
// Runs a stock etcd, with default limits and mutual TLS under an authority of its
// own. $ETCD is its endpoint, and DIR/client has a certificate for it.
func startEtcd(ts *testscript.TestScript, _ bool, args []string) {
	dir := ts.MkAbs(args[0])
	authority, err := identity.NewAuthority("someone else")
	ts.Check(err)
	for _, name := range []string{"server", "client"} {
		subject := identity.Subject{Role: identity.Node, Name: name, Hosts: []string{"127.0.0.1"}}
		ts.Check(authority.Issue(filepath.Join(dir, name), subject))
	}
	port, err := devcluster.ReservePorts(dir)
	ts.Check(err)
	at := func(port int) []url.URL { return []url.URL{{Scheme: "https", Host: fmt.Sprint("127.0.0.1:", port)}} }

	config := embed.NewConfig()
	config.Dir, config.LogOutputs = filepath.Join(dir, "data"), []string{"/dev/null"}
	config.ListenClientUrls, config.AdvertiseClientUrls = at(port), at(port)
	config.ListenPeerUrls, config.AdvertisePeerUrls = at(port+1), at(port+1)
	config.InitialCluster = config.InitialClusterFromName(config.Name)
	config.ClientTLSInfo = transport.TLSInfo{
		CertFile:       filepath.Join(dir, "server", identity.CertFile),
		KeyFile:        filepath.Join(dir, "server", identity.KeyFile),
		TrustedCAFile:  filepath.Join(dir, "server", identity.NodeCAFile),
		ClientCertAuth: true,
	}
	config.PeerTLSInfo = config.ClientTLSInfo
	server, err := embed.StartEtcd(config)
	ts.Check(err)
	ts.Defer(server.Close)
	<-server.Server.ReadyNotify()
	ts.Setenv("ETCD", at(port)[0].String())
}
