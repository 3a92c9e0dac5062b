package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// Bug 201.
func TestInitLeavesAKitOfAnotherFormatAlone(t *testing.T) {
	dir := t.TempDir()
	must.Do(os.WriteFile(filepath.Join(dir, kit.FederationFile), []byte(`{"version": 999}`), 0o644))
	err := initialise(newRootCommand(), dir, "alder-holder")
	if err == nil || !strings.Contains(err.Error(), "kit format 999") || len(must.Get(os.ReadDir(dir))) != 1 {
		t.Errorf("the kit was changed, or not refused for its format: %v", err)
	}
}
