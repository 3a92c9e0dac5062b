package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

func newBankCommand() *cobra.Command {
	cmd := newGroup("bank", "An operator's changes to the roster, each from the next round on",
		newBankEnrolCommand(), newBankCapCommand(), newBankSuspendCommand(), newBankListCommand())
	cmd.Long = cmd.Short + ".\nTo expel a bank at once and for good, use 'sealedsum revoke --bank'."
	return cmd
}

func newBankEnrolCommand() *cobra.Command {
	return weightsCommand(true, &cobra.Command{
		Use: "enrol --kit KIT --cap CAP [--min-weight W] NAME", Aliases: []string{"enroll"},
		Short:   "Put a bank on the roster, or end its suspension",
		Example: "  sealedsum bank enrol --kit olga --cap 120000 damson",
	})
}

func newBankCapCommand() *cobra.Command {
	return weightsCommand(false, &cobra.Command{
		Use:     "cap --kit KIT --cap CAP [--min-weight W] NAME",
		Short:   "Change the weights that a bank may declare",
		Example: "  sealedsum bank cap --kit olga --cap 90000 --min-weight 30000 damson",
	})
}

// weightsCommand has cmd set a bank's range of weights.
func weightsCommand(mayEnrol bool, cmd *cobra.Command) *cobra.Command {
	withDryRun(cmd).Args = cobra.ExactArgs(1)
	limit := cmd.Flags().Uint64("cap", 0, "the highest weight that the bank may declare")
	least := cmd.Flags().Uint64("min-weight", 0, "the lowest weight that it may declare "+
		"(default: as it is; for a new bank, a quarter of its cap if the others have least weights)")
	require(cmd, "cap")
	if mayEnrol {
		addMinorityFlag(cmd)
	}
	return clusterCommand(cmd, func(ctx context.Context, c *remote.Cluster, args []string) error {
		if *limit == 0 {
			return errors.New("--cap must be at least 1; to keep a bank out, use 'sealedsum bank suspend'")
		}
		ledger, err := c.AgreedPolicy(ctx)
		if err != nil {
			return err
		}
		bank := round.Bank(args[0])
		isNew := !slices.ContainsFunc(ledger.Members, func(m policy.Member) bool { return m.Bank == bank })
		if isNew && !mayEnrol {
			return fmt.Errorf("%q is not on the roster: check its spelling with 'sealedsum bank list', or enrol it",
				bank)
		}
		isSuspended := func(m policy.Member) bool { return m.Bank == bank && m.Cap == 0 && !m.Revoked }
		if !mayEnrol && slices.ContainsFunc(ledger.Members, isSuspended) {
			return fmt.Errorf("%s is suspended, and a cap would end that: if you mean to, use 'sealedsum bank enrol'", bank)
		}
		if mayEnrol {
			if err := checkOneMoreBank(cmd, ledger, bank); err != nil {
				return err
			}
		}
		// The key has little room for a bank that is lighter than those that it was planned for.
		hasLeast := func(m policy.Member) bool { return m.Least > 1 }
		if *least == 0 && isNew && slices.ContainsFunc(ledger.Members, hasLeast) {
			*least = plan.DefaultLeastWeight(*limit)
		}
		what := policy.Instruction{Cap: &policy.CapChange{Bank: bank, Cap: *limit, Least: *least}}
		if err := preview(cmd, c, what); err != nil {
			return err
		}
		outcome, err := operate.Order(ctx, c, what)
		if err != nil {
			return err
		}
		if isNew {
			cmd.PrintErrf("Note: %s is a new name, and the cluster cannot tell whether it has a kit. "+
				"Until it submits, every round waits for its deadline. "+
				"If it is misspelt, run 'sealedsum bank suspend %[1]s'.\n", bank)
		}
		return printOutcome(cmd, outcome, fmt.Sprintf("%s takes part with a cap of %d", bank, *limit))
	})
}

func newBankSuspendCommand() *cobra.Command {
	cmd := withDryRun(&cobra.Command{
		Use: "suspend --kit KIT NAME", Args: cobra.ExactArgs(1),
		Short:   "Stop a bank from submitting; it can still fetch",
		Example: "  sealedsum bank suspend --kit olga damson",
	})
	return clusterCommand(cmd, func(ctx context.Context, c *remote.Cluster, args []string) error {
		if err := preview(cmd, c, policy.Instruction{Cap: &policy.CapChange{Bank: round.Bank(args[0])}}); err != nil {
			return err
		}
		outcome, err := operate.SetCap(ctx, c, round.Bank(args[0]), 0)
		if err != nil {
			return err
		}
		return printOutcome(cmd, outcome, args[0]+" is suspended")
	})
}

type bankListing struct {
	Bank  round.Bank `json:"bank"`
	State string     `json:"state"`
	Cap   uint64     `json:"cap"`
	Least uint64     `json:"min_weight"`
	// Expires is the end of the bank's certificate, if that is known. RenewedTo is that of one that
	// it has yet to pick up.
	Expires   time.Time `json:"expires,omitzero"`
	RenewedTo time.Time `json:"renewed_to,omitzero"`
	programListing
}

// programListing is the program with which a member last called.
type programListing struct {
	Version  string `json:"version"`
	Protocol int    `json:"protocol,omitempty"`
	// IsRefused says that nodes with the version of this command refuse that protocol.
	IsRefused bool `json:"incompatible,omitempty"`
}

func listProgram(p api.Program) programListing {
	isRefused := p.Protocol != 0 && version.CheckCaller(p.Protocol) != nil
	return programListing{api.PlainVersion(p.Version), p.Protocol, isRefused}
}

func (p programListing) program() string {
	text := cmp.Or(p.Version, "unknown")
	if p.IsRefused {
		text += fmt.Sprintf(" (protocol %d: REFUSED)", p.Protocol)
	} else if p.Protocol != 0 && p.Protocol != version.Protocol {
		text += fmt.Sprintf(" (protocol %d)", p.Protocol)
	}
	return text
}

// memberListing is an operator, a reader, a key holder, or a bank that is not on the roster.
type memberListing struct {
	Role string `json:"role"`
	Name string `json:"name"`
	programListing
}

func (b bankListing) certificate() string {
	const minutes = "2006-01-02 15:04Z07:00"
	text := "expires " + b.Expires.Format(minutes)
	if b.Expires.IsZero() {
		text = "it has not called yet"
	} else if b.Expires.Before(time.Now()) {
		text = "EXPIRED " + b.Expires.Format(minutes)
	}
	if !b.RenewedTo.IsZero() {
		text += "; one until " + b.RenewedTo.Format(minutes) + " is waiting"
	}
	return text
}

func newBankListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "list --kit KIT", Args: cobra.NoArgs,
		Short:   "Show the roster of the next round, each member's version, and who lacks a renewal",
		Example: "  sealedsum bank list --kit olga",
	}
	return clusterCommand(cmd, func(ctx context.Context, c *remote.Cluster, _ []string) error {
		ledger, err := operate.Snapshot(ctx, c)
		if err != nil {
			return err
		}
		known, err := operate.Certificates(ctx, c)
		if err != nil {
			return err
		}
		certificates := map[round.Bank]api.Certificate{}
		for _, cert := range known {
			if cert.Role == string(identity.Bank) {
				certificates[round.Bank(cert.Name)] = cert
			}
		}
		result := struct {
			Banks     []bankListing   `json:"banks"`
			Members   []memberListing `json:"other_members,omitempty"`
			Caps      uint64          `json:"sum_of_caps"`
			MaxWeight uint64          `json:"max_total_weight"`
			// Holders and Others have yet to pick up a renewed certificate.
			Holders []string `json:"holders_waiting,omitempty"`
			Others  []string `json:"others_waiting,omitempty"`
		}{MaxWeight: ledger.Settings.Key.Residue.MaxWeight}
		enrolled := map[round.Bank]bool{}
		for _, m := range ledger.Members {
			enrolled[m.Bank] = true
		}
		for _, cert := range known {
			isRevoked := slices.Contains(ledger.Revoked, round.Revocation{Role: cert.Role, Name: cert.Name})
			isEnrolled := cert.Role == string(identity.Bank) && enrolled[round.Bank(cert.Name)]
			if !isEnrolled && cert.Role != string(identity.Node) && !isRevoked {
				result.Members = append(result.Members, memberListing{cert.Role, cert.Name, listProgram(cert.Program)})
			}
			switch {
			case isEnrolled || isRevoked || cert.Issued.IsZero() || cert.Issued.Equal(cert.Seen):
			case cert.Role == string(identity.Holder):
				result.Holders = append(result.Holders, cert.Name)
			default:
				result.Others = append(result.Others, cert.Role+" "+cert.Name)
			}
		}
		for _, m := range ledger.Members {
			state := "suspended"
			if m.Cap > 0 {
				state = "active"
			} else if m.Revoked {
				state = "revoked"
			}
			bank := bankListing{Bank: m.Bank, State: state, Cap: m.Cap, Least: max(m.Least, 1)}
			bank.Expires, bank.programListing = certificates[m.Bank].Seen, listProgram(certificates[m.Bank].Program)
			if founding := c.Federation().Founding; bank.Expires.IsZero() && m.Index < founding.Banks {
				bank.Expires = founding.Expires
			}
			if issued := certificates[m.Bank].Issued; !issued.Equal(bank.Expires) && !m.Revoked {
				bank.RenewedTo = issued
			}
			result.Banks, result.Caps = append(result.Banks, bank), result.Caps+m.Cap
		}
		return printResult(cmd, result, func(w io.Writer) {
			table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "BANK\tSTATE\tCAP\tMIN WEIGHT\tVERSION\tCERTIFICATE")
			for _, b := range result.Banks {
				fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%s\t%s\n", b.Bank, b.State, b.Cap, b.Least, b.program(), b.certificate())
			}
			table.Flush()
			fmt.Fprintf(w, "\nThe caps add up to %d of the %d that the key takes.\n", result.Caps, result.MaxWeight)
			for _, m := range result.Members {
				fmt.Fprintf(w, "The version of %s %s is %s.\n", m.Role, m.Name, m.program())
			}
			if result.Holders != nil {
				fmt.Fprintf(w, "A renewed certificate is waiting for these key holders: %s.\n",
					strings.Join(result.Holders, ", "))
			}
			if result.Others != nil {
				fmt.Fprintf(w, "These have not been seen with their renewed certificates: %s.\n",
					strings.Join(result.Others, ", "))
			}
		})
	})
}
