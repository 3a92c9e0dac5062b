package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/node/daemon"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

func newAwaitTurnCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "await-turn ADMIN_URL", Args: cobra.ExactArgs(1),
		Short:   "Wait until every node is well, and it is this one's turn to restart",
		Example: "  sealedsumd await-turn http://127.0.0.1:7401 && systemctl restart sealedsumd",
	}
	length := cmd.Flags().Duration("turn", daemon.DefaultTurn, "the length of a turn; give every node the same")
	cmd.Flags().String("kit", "", "") // This hides the flag that the other commands require.
	cmd.Flag("kit").Hidden = true
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		admin, err := url.Parse(args[0])
		if err != nil || admin.Host == "" {
			return fmt.Errorf("%q is no URL: write the node's admin port as http://HOST:PORT", args[0])
		}
		for last := ""; clock.Sleep(cmd.Context(), min(*length/10, timing.SlowRetry)); {
			status, text := ask(fmt.Sprintf("%s?length=%v", admin.JoinPath("turn"), *length))
			switch {
			case status == http.StatusOK:
				return nil
			case status != http.StatusServiceUnavailable:
				return errors.New(text)
			case text != last:
				cmd.PrintErrln(text)
			}
			last = text
		}
		return cmd.Context().Err()
	}
	return cmd
}

func ask(address string) (status int, text string) {
	direct := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: timing.Stall}
	answer, err := direct.Get(address)
	if err != nil {
		return http.StatusServiceUnavailable, err.Error()
	}
	defer answer.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(answer.Body, 1000)) // The status decides.
	return answer.StatusCode, strings.TrimSpace(string(body))
}
