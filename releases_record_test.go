package sealedsum_test

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

var (
	record = flag.Bool("record", false, "write this release's folder in "+releasesDir)
	folder = flag.String("as", version.Release, "the name of that folder")
)

// TestRecordThisRelease is `make release-fixtures`.
func TestRecordThisRelease(t *testing.T) {
	if !*record {
		return
	}
	out := must.Get(filepath.Abs(filepath.Join(releasesDir, *folder)))
	if err := os.Mkdir(out, 0o755); err != nil {
		t.Fatalf("a release is recorded only once: %v", err)
	}
	for _, page := range []string{"protocol.md", "ciphertexts.md"} {
		vectors := regexp.MustCompile(`(?s)# Test vectors\n.*?\n(## |$)`).Find(must.Get(os.ReadFile("docs/" + page)))
		text := fmt.Appendf(nil, "# The test vectors of %s, from docs/%s\n\n%s\n", version.Release, page,
			bytes.Join(regexp.MustCompile("(?s)```.*?```").FindAll(vectors, -1), []byte("\n\n")))
		must.Do(os.WriteFile(filepath.Join(out, page), text, 0o644))
	}
	for name, change := range map[string]func(*devcluster.Spec){
		withHistory:  func(s *devcluster.Spec) { s.Nodes, s.Caps = 5, append(s.Caps, 1000) },
		withTraining: func(s *devcluster.Spec) { s.Nodes = 5 },
		plain + "-screen": func(s *devcluster.Spec) {
			s.Holders, s.Federation.NormLimit, s.Federation.Model = 4, 400, model.Flat(4000)
		},
		plain + "-four-nodes": func(s *devcluster.Spec) { s.Nodes = 4 },
		plain + "-compact":    func(*devcluster.Spec) {},
		plain + "-holders":    func(s *devcluster.Spec) { s.Holders = 4 },
		plain + "-standard":   func(s *devcluster.Spec) { s.Federation.Profile = plan.Standard },
	} {
		t.Run(name, func(t *testing.T) {
			spec := clustertest.Small()
			spec.Caps, spec.Federation.Quorum = slices.Repeat([]uint64{1000}, keptBanks), keptBanks
			spec.Federation.Name, spec.Federation.Model = "test-keys-not-secret", model.Flat(1000)
			change(&spec)
			play := playPlainRounds
			switch name {
			case withHistory:
				play = playHistory
			case withTraining:
				play = playTraining
			}
			recordFederation(t, spec, play, filepath.Join(out, name+archiveSuffix))
		})
	}
	run(t, releasesDir, "sh", "-c", "sha256sum "+*folder+"/* >>SHA256SUMS")
}

// playPlainRounds plays the rounds that releases_test.go describes.
func playPlainRounds(t *testing.T, c *devcluster.Cluster) {
	run(t, c.Dir, "sealedsum", "settings", "--kit", c.OperatorKit(), "--deadline", "2h") // so that there is an order
	var manifests []string
	for round := uint64(1); round <= 2; round++ {
		submit(t, c, round, 0, 1, 2)
		fetch(t, c, round, 0)
		manifests = append(manifests, fetch(t, c, round, 1).Manifest.Hash)
	}
	must.Do(os.WriteFile(filepath.Join(c.Dir, manifestsFile), must.Get(json.Marshal(manifests)), 0o644))
	run(t, c.Dir, "sealedsum", "backup", "--kit", c.OperatorKit(), "--out", "backup")
	submit(t, c, 3, 0)
}

// recordFederation plays some rounds, stops everything, and packs the folders.
func recordFederation(t *testing.T, spec devcluster.Spec, play func(*testing.T, *devcluster.Cluster), archive string) {
	takeTurn(t)
	port := firstKeptPort
	spec.Configure = func(c *kit.NodeConfig) {
		*c = dealer.NewNodeConfig(c.Name, "127.0.0.1", "127.0.0.1", port, kit.ExternalLedger{})
		port += dealer.PortsPerNode
	}
	dealt := clustertest.Create(t, spec)
	for i, h := range dealt.Holders() {
		must.Do(os.WriteFile(filepath.Join(h.Dir, "holder.toml"),
			fmt.Appendf(nil, "admin_listen = '127.0.0.1:%d'\n", port+i), 0o644))
	}
	makeCertificatesLast(dealt)

	c := open(t, dealt.Dir)
	start(t, c)
	play(t, c)
	must.Do(c.Down())

	// The ledger's reserve is 64 MB of zeros, which a voter makes again. Most of the
	// rest is copies, far apart, which xz finds only with its largest dictionary.
	run(t, c.Dir, "tar", "--exclude=reserve", "--exclude=log", "--exclude=pid", "--numeric-owner",
		"--use-compress-program=xz -9", "-cf", archive, ".")
}

// makeCertificatesLast signs each certificate again for the years 2000 to 2200. The dealer
// cannot do that, since its authorities last 20 years from the moment they are made.
func makeCertificatesLast(c *devcluster.Cluster) {
	type authority struct {
		cert *x509.Certificate
		key  any
	}
	authorities := map[string]authority{}
	for _, name := range []string{"node-ca", "member-ca"} {
		path := filepath.Join(c.AuthorityDir(), name)
		cert := must.Get(identity.ParseCertificate(must.Get(os.ReadFile(path + ".pem"))))
		block, _ := pem.Decode(must.Get(os.ReadFile(path + "-key.pem")))
		authorities[cert.Subject.CommonName] = authority{cert, must.Get(x509.ParsePKCS8PrivateKey(block.Bytes))}
	}
	// Every copy of a certificate must stay the same, and each signature is different.
	signed := map[string][]byte{}
	lasting := func(text []byte) []byte {
		if signed[string(text)] == nil {
			cert := must.Get(identity.ParseCertificate(text))
			by := authorities[cert.Issuer.CommonName]
			cert.NotBefore = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)
			cert.NotAfter = cert.NotBefore.AddDate(200, 0, 0)
			der := must.Get(x509.CreateCertificate(rand.Reader, cert, by.cert, cert.PublicKey, by.key))
			signed[string(text)] = identity.EncodeCertificate(must.Get(x509.ParseCertificate(der)))
		}
		return signed[string(text)]
	}
	// The kits have certificates as files, and the authority's register has them as strings of JSON.
	inJSON := regexp.MustCompile(`"-----BEGIN CERTIFICATE-----[^"]*"`)
	must.Do(filepath.WalkDir(c.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text := must.Get(os.ReadFile(path))
		if bytes.HasPrefix(text, []byte("-----BEGIN CERTIFICATE-----")) {
			text = lasting(text)
		}
		return os.WriteFile(path, inJSON.ReplaceAllFunc(text, func(quoted []byte) []byte {
			return strconv.AppendQuote(nil, string(lasting([]byte(must.Get(strconv.Unquote(string(quoted)))))))
		}), 0o600)
	}))
}
