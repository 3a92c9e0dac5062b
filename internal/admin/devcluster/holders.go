package devcluster

import (
	"errors"
	"net"
	"os"
	"slices"
	"strconv"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
)

const holderProgram = "sealedsum-holder"

// Holders returns the key holders in order, running or not. Of a node's settings they
// have only Name, DataDir and AdminListen. Every method that takes nodes' names takes
// theirs too, and one that acts on all nodes acts on them as well.
func (c *Cluster) Holders() []Node { return slices.Clone(c.holders) }

func (c *Cluster) newHolders(count int) (list []dealer.Holder, err error) {
	for i := range count {
		port, err := ReservePorts(c.Dir)
		if err != nil {
			return nil, err
		}
		list = append(list, dealer.Holder{
			Name: dealer.HolderName(i), AdminListen: net.JoinHostPort(loopback, strconv.Itoa(port)),
		})
	}
	return list, nil
}

func (c *Cluster) readHolders() error {
	for i := 0; ; i++ {
		name := dealer.HolderName(i)
		dir := dealer.HolderDir(c.Dir, name)
		if _, err := os.Stat(dir); errors.Is(err, os.ErrNotExist) {
			return nil
		}
		config, err := kit.ReadHolderConfig(dir)
		if err != nil {
			return err
		}
		c.holders = append(c.holders, Node{
			NodeConfig: kit.NodeConfig{Name: name, DataDir: config.DataDir, AdminListen: config.AdminListen},
			Dir:        dir, isHolder: true,
		})
	}
}
