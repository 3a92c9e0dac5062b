package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
)

func newCertCommand() *cobra.Command {
	return newGroup("cert", "Get or renew a certificate, without its private key leaving the kit",
		newCertRequestCommand(), newCertSignCommand(), newCertInstallCommand(), newCertShowCommand(),
		newCertRotateCommand(), newCertTrustCommand(), newCertRetireCommand())
}

func newCertRequestCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "request --kit KIT --out REQUEST.pem",
		Short: "Make a new key in a kit, and a request to have it certified",
		Args:  cobra.NoArgs,
	}
	dir := cmd.Flags().String("kit", "", "the kit, or the folder that will become one")
	name := cmd.Flags().String("name", "", "the holder's name (default: that of the kit's certificate)")
	out := cmd.Flags().String("out", "", "`file` for the request, which is not secret")
	require(cmd, "kit", "out")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *name == "" {
			current, err := readCert(filepath.Join(*dir, identity.CertFile))
			if err != nil {
				return fmt.Errorf("give --name, since there is no certificate to take it from: %w", err)
			}
			*name = current.Name
		}
		request, err := identity.NewRequest(*dir, *name)
		if err != nil {
			return err
		}
		if err := os.WriteFile(*out, request, 0o644); err != nil {
			return err
		}
		return printResult(cmd, map[string]string{"name": *name, "request": *out}, func(w io.Writer) {
			fmt.Fprintf(w, "Send %s to the federation's authority, and give its answer to 'sealedsum cert install'.\n", *out)
		})
	}
	return cmd
}

func newCertSignCommand() *cobra.Command {
	var subject identity.Subject
	cmd := &cobra.Command{
		Use:   "sign --authority DIR (--renews OLD.pem | --role ROLE --name NAME) --out CERT.pem REQUEST.pem",
		Short: "Answer a request with a certificate",
		Long: "Answer a request with a certificate. Anyone can make a request in any name, so first\n" +
			"make sure, by other means, who sent this one.",
		Args: cobra.ExactArgs(1),
	}
	dir := cmd.Flags().String("authority", "", "the authority folder that 'deal' wrote")
	renews := cmd.Flags().String("renews", "", "take the role, name and hosts from this earlier certificate `file`")
	cmd.Flags().StringVar((*string)(&subject.Role), "role", "", "bank, node or operator")
	cmd.Flags().StringVar(&subject.Name, "name", "", "the holder's name")
	cmd.Flags().StringSliceVar(&subject.Hosts, "hosts", nil, "for a node: every host name and address in its node.toml's URLs")
	lifetime := cmd.Flags().Duration("lifetime", identity.DefaultLifetime, "how long the certificate lasts")
	out := cmd.Flags().String("out", "", "`file` for the certificate")
	require(cmd, "authority", "out")
	cmd.MarkFlagsOneRequired("renews", "role")
	cmd.MarkFlagsRequiredTogether("role", "name")
	cmd.MarkFlagsMutuallyExclusive("renews", "role")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *renews != "" {
			old, err := readCert(*renews)
			if err != nil {
				return err
			}
			subject = identity.Subject{Role: old.Role, Name: old.Name, Hosts: append(old.Hosts, subject.Hosts...)}
		}
		if subject.Role == identity.Node && len(subject.Hosts) == 0 {
			return errors.New("the ledger reaches a node by its host: give --hosts")
		}
		subject.NotAfter = time.Now().Add(*lifetime)
		if err := signRequest(*dir, args[0], subject, *out); err != nil {
			return err
		}
		return printCert(cmd, *out)
	}
	return cmd
}

func signRequest(authorityDir, requestFile string, subject identity.Subject, out string) error {
	authority, err := identity.LoadAuthority(authorityDir)
	if err != nil {
		return err
	}
	request, err := os.ReadFile(requestFile)
	if err != nil {
		return err
	}
	cert, err := authority.SignRequest(request, subject)
	if err != nil {
		return fmt.Errorf("%s: %w", requestFile, err)
	}
	return os.WriteFile(out, cert, 0o644)
}

func newCertInstallCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "install --kit KIT [CERT.pem]",
		Short: "Put a requested certificate and its key into use, with no restart",
		Long: "Put a requested certificate and its key into use. A running node needs no restart.\n" +
			"Without CERT.pem, install the certificate that came in a freshly dealt kit.",
		Args: cobra.MaximumNArgs(1),
	}
	dir := cmd.Flags().String("kit", "", "the kit that made the request")
	require(cmd, "kit")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		installed := filepath.Join(*dir, identity.CertFile)
		source := installed
		if len(args) > 0 {
			source = args[0]
		}
		cert, err := os.ReadFile(source)
		if err != nil {
			return err
		}
		if _, err := identity.Install(*dir, cert); err != nil {
			return err
		}
		return printCert(cmd, installed)
	}
	return cmd
}

func newCertShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show --kit KIT", Short: "Show a kit's holder, serial number and expiry", Args: cobra.NoArgs}
	dir := cmd.Flags().String("kit", "", "the kit")
	require(cmd, "kit")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return printCert(cmd, filepath.Join(*dir, identity.CertFile))
	}
	return cmd
}

type certSummary struct {
	identity.Identity
	Hosts   []string  `json:"hosts,omitempty"`
	Expires time.Time `json:"expires"`
}

func readCert(path string) (certSummary, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return certSummary{}, err
	}
	cert, err := identity.ParseCertificate(text)
	if err != nil {
		return certSummary{}, fmt.Errorf("%s: %w", path, err)
	}
	summary := certSummary{Hosts: cert.DNSNames, Expires: cert.NotAfter}
	for _, ip := range cert.IPAddresses {
		summary.Hosts = append(summary.Hosts, ip.String())
	}
	summary.Identity, err = identity.Of(cert)
	return summary, err
}

func printCert(cmd *cobra.Command, path string) error {
	cert, err := readCert(path)
	if err != nil {
		return err
	}
	return printResult(cmd, cert, func(w io.Writer) {
		fmt.Fprintf(w, "%s, serial %s, expires %s\n", cert.Identity, cert.Serial, cert.Expires.Format(time.RFC3339))
	})
}
