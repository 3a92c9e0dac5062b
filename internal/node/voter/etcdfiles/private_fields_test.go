package etcdfiles

import (
	"reflect"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3"
)

// The compiler cannot check a field that is reached by reflection.
func TestEtcdHasThePrivateFieldsThatTheVoterUses(t *testing.T) {
	for _, c := range []struct {
		path, usedIn string
		want         reflect.Type
	}{
		{"r.transport", "stamps.go", reflect.TypeFor[rafthttp.Transporter]()},
		{"r.raftStorage", "stamps.go", reflect.TypeFor[*raft.MemoryStorage]()},
		{"r.storage", "tenancy.go", reflect.TypeFor[storage.Storage]()},
		{"uberApply", "takings.go", reflect.TypeFor[apply.UberApplier]()},
	} {
		got := reflect.TypeFor[etcdserver.EtcdServer]()
		for name := range strings.SplitSeq(c.path, ".") {
			if got != nil && got.Kind() == reflect.Struct {
				field, _ := got.FieldByName(name)
				got = field.Type
			}
		}
		if got != c.want {
			t.Errorf("in this etcd, EtcdServer.%s is %v and not %v, so every voter would panic at its start: "+
				"port %s, or go back to the former version in go.mod", c.path, got, c.want, c.usedIn)
		}
	}
}
