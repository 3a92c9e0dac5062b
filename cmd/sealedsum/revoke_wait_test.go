package main

import (
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestRevokingARunningNodeBesideASilentOneWarnsOfTheWait(t *testing.T) {
	// The first node is revoked. A capital letter is one that is silent.
	for nodes, warns := range map[string]bool{"abcdE": true, "abcde": false, "AbcdE": false, "abcD": false} {
		status := &api.Status{Nodes: make([]api.NodeStatus, len(nodes))}
		for i, letter := range nodes {
			if status.Nodes[i].Name = round.NodeName(letter); letter >= 'a' {
				status.Nodes[i].Health = new(api.Health)
			}
		}
		said := strings.Join(waitAfterRevoking(status.Nodes[0].Name, status, nil), "")
		if (said != "") != warns || strings.Contains(said, "WAIT for E") != warns {
			t.Errorf("with nodes %s, the command says %q", nodes, said)
		}
	}
}
