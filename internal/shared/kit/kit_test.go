package kit

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

const nodeTOML = `name = "holder"
listen = ":7400"
url = "https://a.example:7400"
peer_url = "https://10.0.0.1:7400"
admin_listen = "127.0.0.1:7401"
data_dir = "data"
[ledger.external]
endpoints = ["https://etcd.example:2379"]
`

func write(t *testing.T, dir, name, text string) {
	t.Helper()
	path := filepath.Join(dir, name)
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)); err != nil {
		t.Fatal(err)
	}
}

func newKit(t *testing.T, role identity.Role) string {
	t.Helper()
	dir := t.TempDir()
	authority, err := identity.NewAuthority("test")
	if err != nil {
		t.Fatal(err)
	}
	federation, err := Federation{Name: "test", Model: model.Flat(4)}.Encode()
	if err := errors.Join(err, authority.Issue(dir, identity.Subject{Role: role, Name: "holder"})); err != nil {
		t.Fatal(err)
	}
	write(t, dir, FederationFile, string(federation))
	write(t, dir, NodeFile, nodeTOML)
	return dir
}

func wantRefusal(t *testing.T, dir, want string) {
	t.Helper()
	_, _, err := OpenNode(dir)
	if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), secretKeyLabel) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func TestOpenNodeResolvesPaths(t *testing.T) {
	dir := newKit(t, identity.Node)
	t.Chdir(dir)
	k, config, err := OpenNode(".")
	if err != nil {
		t.Fatal(err)
	}
	if config.DataDir != filepath.Join(dir, "data") ||
		config.Ledger.External.CAFile != filepath.Join(dir, identity.NodeCAFile) {
		t.Errorf("%+v", config)
	}
	if _, err := k.SecretKeys(); err == nil {
		t.Error("a node's kit offered secret keys")
	}
}

func TestOpenNodeRefusesBadSettings(t *testing.T) {
	dir := newKit(t, identity.Node)
	for _, c := range []struct{ old, new, want string }{
		{"data_dir", "datadir", `node.toml:6: unknown setting "datadir"`},
		{"https://a.example", "http://a.example", "every link uses TLS"},
		{"https://etcd", "http://etcd", "every link uses TLS"},
		{`":7400"`, `7400`, "node.toml:2:"},
		{`":7400"`, `"7400"`, "host:port"},
		{`"holder"`, `"other"`, "do not mix two kits"},
		{`"data"`, `"~/data"`, "only a shell would expand"},
		{`"data"`, `"."`, "a folder of its own"},
		{`"https://etcd.example:2379"`, ``, "either ledger.seeds or"},
	} {
		write(t, dir, NodeFile, strings.Replace(nodeTOML, c.old, c.new, 1))
		wantRefusal(t, dir, c.want)
	}
	wantRefusal(t, newKit(t, identity.Bank), "use a node's kit")
	wantRefusal(t, newKit(t, identity.Operator), "use a node's kit")
	wantRefusal(t, t.TempDir(), "is not a kit")
	write(t, dir, FederationFile, `{"version": 1000}`)
	wantRefusal(t, dir, "upgrade")
}

func TestOpenNodeFindsAKeyAnywhere(t *testing.T) {
	for _, padding := range []int{0, 64<<10 - 5, 200_000} {
		dir := newKit(t, identity.Node)
		write(t, dir, "old/.notes", strings.Repeat(" ", padding)+secretKeyLabel)
		wantRefusal(t, dir, ".notes holds a secret key")
	}

	dir, elsewhere := newKit(t, identity.Node), t.TempDir()
	err := errors.Join(os.Symlink(elsewhere, filepath.Join(dir, "linked")),
		os.Symlink(dir, filepath.Join(elsewhere, "loop")))
	if _, _, opening := OpenNode(dir); err != nil || opening != nil {
		t.Fatal(err, opening)
	}
	write(t, elsewhere, "k.pem", secretKeyLabel)
	wantRefusal(t, dir, "k.pem holds a secret key")
}

func TestSecretKeys(t *testing.T) {
	dir := newKit(t, identity.Bank)
	k, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := k.SecretKeys(); err == nil {
		t.Error("no error without keys")
	}
	write(t, dir, "keys/README", "not a key")
	write(t, dir, "keys/by-hand.pem", "0")
	// Neither the ids nor the names' alphabetical order may decide which is newest.
	for i := 1; i <= 11; i++ {
		must.Do(InstallKey(dir, round.KeyID{byte(99 - i)}, fmt.Append(nil, i), round.Number(i)))
	}
	must.Do(InstallKey(dir, round.KeyID{88}, []byte("11"), 20))
	if err := InstallKey(dir, round.KeyID{98}, []byte("1"), 30); err == nil {
		t.Error("an old key became the newest")
	}
	files := must.Get(k.KeyFiles())
	for i, file := range files {
		if string(file.PEM) != fmt.Sprint(i) {
			t.Errorf("key %s is at position %d", file.PEM, i)
		}
	}
	if len(files) != 12 || files[10].FromRound != 10 || files[11].FromRound != 20 {
		t.Errorf("%+v", files)
	}
	write(t, dir, "keys/another-by-hand.pem", "?")
	if _, err := k.KeyFiles(); err == nil {
		t.Error("no error for two keys in unknown order")
	}
}
