// Command nearsites starts six nodes in three sites with a model for trees, and runs a command where the banks
// are. Every round trip between two places takes 20 ms. The command gets --cluster=DIR as its last argument.
//
//	go run ./lab/nearsites .venv/bin/python benchmarks/trees/speed.py --banks 30 --trees 500 --faults
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/lab/fault"
	"github.com/sealedsum/sealedsum/lab/fault/wan"
)

const enclosed = "SEALEDSUM_NEAR_SITES"

var (
	banks  = flag.Int("banks", 30, "how many kits to deal")
	cells  = flag.Int("cells", 196_872, "the size of the model; by default that of sealedsum.trees.layout()")
	binary = flag.String("sealedsumd", "bin/sealedsumd", "the node's program")
)

func main() {
	flag.Parse()
	if flag.NArg() == 0 {
		log.Fatal("name the command that plays the banks")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	do := enclose
	if os.Getenv(enclosed) != "" {
		do = run
	}
	err := do(ctx)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

// enclose runs this program again in an empty network namespace.
func enclose(context.Context) error {
	cmd := exec.Command("/proc/self/exe", os.Args[1:]...)
	cmd.Env = append(os.Environ(), enclosed+"=1", "NO_PROXY=*", "no_proxy=*")
	if err := wan.Enclose(cmd); err != nil {
		return err
	}
	return runIn("", cmd)
}

func runIn(namespace string, cmd *exec.Cmd) error {
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	wait, err := wan.Start(namespace, cmd)
	if err != nil {
		return err
	}
	return wait()
}

func run(ctx context.Context) (err error) {
	var paths []wan.Path
	places := []string{"a", "b", "c", "banks"}
	for i, from := range places {
		for _, to := range places[:i] {
			paths = append(paths, wan.Path{Between: [2]string{from, to}, RoundTrip: 20 * time.Millisecond})
		}
	}
	wan.GoFirst()
	network, rig, sites := wan.New(wan.MostMTU, 1, paths...), fault.NewRig(1), slices.Repeat(places[:3], 2)
	defer network.Close()
	_, selfErr := network.AddSelf("the operator")
	host, hostErr := network.Add("banks", "banks")
	dir, dirErr := os.MkdirTemp("", "sealedsum-sites-")
	defer os.RemoveAll(dir)
	if err := errors.Join(selfErr, hostErr, dirErr, rig.Spread(network, len(sites), sites)); err != nil {
		return err
	}
	spec := devcluster.Spec{
		Dir: dir, Nodes: len(sites), Zones: sites, Caps: slices.Repeat([]uint64{1}, *banks),
		Options: devcluster.Options{Binary: *binary},
		Federation: dealer.Federation{
			Name: "trees", Model: model.Layout{{Name: "trees", Shape: []int{*cells}, Dtype: model.Int64}},
			Profile: plan.Compact, Bound: plan.UsualBound, Quorum: *banks, Deadline: time.Minute,
		},
	}
	rig.Shim(&spec.Options)
	cluster, err := devcluster.Create(ctx, spec)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Down()) }()
	rig.Attach(cluster)
	if err := cluster.Start(ctx); err != nil {
		return fmt.Errorf("starting the nodes: %w", err)
	}
	return runIn(host.Namespace(), exec.CommandContext(ctx, flag.Arg(0), append(flag.Args()[1:], "--cluster="+dir)...))
}
