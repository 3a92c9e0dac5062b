// Command sealedsum-holder is a key holder, which a member bank runs. It needs only
// outbound connections. docs/holders.md is its guide.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/bank/holder"
	"github.com/sealedsum/sealedsum/internal/bank/inbox"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

// doNotRestart is the exit status after which each further start could use up an attempt at a signing device's PIN.
const doNotRestart = 3

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "sealedsum-holder:", err)
		if identity.MayHaveUsedAPIN(err) {
			os.Exit(doNotRestart)
		}
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "sealedsum-holder",
		Short:         "A key holder of a SealedSum federation",
		Version:       version.String(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.CompletionOptions.DisableDefaultCmd = true
	dir := root.PersistentFlags().String("kit", "", "the holder's kit")
	cobra.CheckErr(root.MarkPersistentFlagRequired("kit"))
	root.AddCommand(&cobra.Command{
		Use: "init NAME", Short: "Draw new keys for this holder, and print their card", Args: cobra.ExactArgs(1),
		Long: "Draw new keys for this holder, and print their card, which is not secret. The banks put\n" +
			"the card into their key. Earlier keys keep working until 'retire' deletes them.",
		Example: "  sealedsum-holder init --kit /etc/sealedsum-holder alder-holder > alder-holder.json",
		RunE:    func(cmd *cobra.Command, args []string) error { return initialise(cmd, *dir, args[0]) },
	}, &cobra.Command{
		Use: "run", Short: "Run the holder; it may be stopped or killed at any moment", Args: cobra.NoArgs,
		Example: "  sealedsum-holder run --kit /etc/sealedsum-holder",
		RunE:    func(cmd *cobra.Command, _ []string) error { return run(cmd.Context(), *dir) },
	}, &cobra.Command{
		Use: "retire", Short: "Delete this holder's older keys, if no round can need them", Args: cobra.NoArgs,
		Long: "Delete this holder's older keys, once it has unmasked a round under a newer one in every model.\n" +
			"Until then it deletes nothing, and says what it waits for. Restart the holder afterwards.",
		Example: "  sealedsum-holder retire --kit /etc/sealedsum-holder",
		RunE:    func(cmd *cobra.Command, _ []string) error { return retire(cmd, *dir) },
	})
	return root
}

func initialise(cmd *cobra.Command, dir, name string) error {
	if err := identity.CheckName(name); err != nil {
		return err
	}
	if err := kit.CheckFormat(dir); err != nil {
		return err
	}
	config, err := kit.ReadHolderConfig(dir)
	if err != nil {
		return err
	}
	card, file, err := holder.Init(config.DataDir, name)
	if err != nil {
		return err
	}
	cmd.PrintErrf("The secret is in %s. Never back that folder up, or restore it.\n", file)
	cmd.PrintErrf("Tell each bank that 'sealedsum key show' must list this card as %s.\n", card.Fingerprint())
	return json.NewEncoder(cmd.OutOrStdout()).Encode(card)
}

func open(dir string) (h *holder.Holder, k *kit.Kit, config kit.HolderConfig, err error) {
	config, err = kit.ReadHolderConfig(dir)
	if err == nil {
		k, err = kit.OpenWithState(dir, config.DataDir)
	}
	if err != nil {
		return nil, nil, config, err
	}
	self := k.Credentials.Self()
	if self.Role != identity.Holder {
		return nil, nil, config, fmt.Errorf("%s is the kit of %s: use a key holder's kit", dir, self)
	}
	h, err = holder.Open(holder.Config{
		Dir: config.DataDir, Credentials: k.Credentials, Terms: k.Federation.Terms,
		Log: slog.New(slog.NewJSONHandler(os.Stderr, nil)).With("holder", self.Name),
	})
	return h, k, config, err
}

func retire(cmd *cobra.Command, dir string) error {
	h, k, _, err := open(dir)
	if err != nil {
		return err
	}
	h.RecallOrders(k.Federation.Genesis, k.Federation.TwoOperators)
	deleted, err := h.Retire()
	for _, file := range deleted {
		fmt.Fprintf(cmd.OutOrStdout(), "Deleted %s. Restart the holder, so that it forgets that key.\n", file)
	}
	if err == nil && deleted == nil {
		fmt.Fprintln(cmd.OutOrStdout(), "This holder has no older key.")
	}
	return err
}

func run(ctx context.Context, dir string) error {
	h, k, config, err := open(dir)
	if err != nil {
		return err
	}
	log := h.Log
	server := holder.NewServer(h, k)
	if config.AdminListen != "" {
		listener, err := net.Listen("tcp", config.AdminListen)
		if err != nil {
			return err
		}
		admin := &http.Server{Handler: adminHandler(h, server, k.Credentials), ReadHeaderTimeout: timing.Handshake}
		defer admin.Close()
		go admin.Serve(listener)
	}
	if warning := k.Credentials.ExpiryWarning(); warning != "" {
		log.Warn(warning)
	}
	log.Info("started", "version", version.Program, "terms", k.Federation.Terms.String())
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() { stop(awaitRefusal(ctx, k.Credentials)) }()
	go renewCertificate(ctx, k, h, server)
	server.Run(ctx)
	if err := context.Cause(ctx); errors.Is(err, identity.ErrDeviceRefuses) {
		return err
	}
	return nil
}

// awaitRefusal returns once the holder's device will sign no more, so that it does not run on and do nothing.
func awaitRefusal(ctx context.Context, c *identity.Credentials) (err error) {
	for err == nil && clock.Sleep(ctx, time.Second) {
		err = cmp.Or(c.DeviceRefusal(), c.NewKeyRefusal())
	}
	return err
}

// renewCertificate takes in the authority's letter whenever there may be one.
func renewCertificate(ctx context.Context, k *kit.Kit, h *holder.Holder, server *holder.Server) {
	keepLooking(ctx, k, h.Orders, func() error {
		// The nodes in the kit may all have been replaced.
		present := *k
		present.Federation.Nodes = server.Addresses()
		cluster, before := remote.New(&present, nil), k.Credentials.Certificate()
		err := inbox.Collect(ctx, k, cluster)
		cluster.CloseIdle()
		if cert := k.Credentials.Certificate(); !cert.Equal(before) {
			h.Log.Info("took in the authority's letter", "certificate_expires", cert.NotAfter)
		} else if err != nil && k.Credentials.ExpiryWarning() != "" && ctx.Err() == nil {
			h.Log.Warn("cannot pick up a renewed certificate", "error", err)
		}
		return err
	})
}

// keepLooking looks for a letter from time to time, and after any order, which may announce one.
func keepLooking(ctx context.Context, k *kit.Kit, countOrders func() int, look func() error) {
	orders := -1
	for due := (time.Time{}); clock.Sleep(ctx, time.Second); {
		if countOrders() == orders && time.Now().Before(due) {
			continue
		}
		orders = countOrders()
		err := look()
		due = time.Now().Add(inbox.Interval(k))
		if err != nil {
			due = time.Now().Add(min(inbox.Interval(k), timing.Idle))
		}
	}
}
