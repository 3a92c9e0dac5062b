package main

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
)

func TestPrebuildCalendar(t *testing.T) { clustertest.PrebuildCalendar(t) }
