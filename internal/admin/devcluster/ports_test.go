package devcluster

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
)

func TestPortsAreBookedOnce(t *testing.T) {
	var booked sync.Map
	var owners sync.WaitGroup
	for range 8 {
		owner := t.TempDir()
		t.Cleanup(func() { ReleasePorts(owner) })
		owners.Go(func() {
			for range 50 { // enough that unbooked random choices would collide
				port, err := ReservePorts(owner)
				if other, taken := booked.LoadOrStore(port, owner); err != nil || taken {
					t.Errorf("port %d, also booked by %v: %v", port, other, err)
				}
			}
		})
	}
	owners.Wait()
}

func TestBookingsEndWithTheirOwner(t *testing.T) {
	released, removed, kept := t.TempDir(), t.TempDir(), t.TempDir()
	t.Cleanup(func() { ReleasePorts(kept) })
	ports := map[string]int{}
	for _, owner := range []string{released, removed, kept} {
		ports[owner], _ = ReservePorts(owner)
	}
	os.Remove(removed)
	if err := ReleasePorts(released); err != nil {
		t.Fatal(err)
	}
	withBookings(func(dir string) error {
		for owner, port := range ports {
			if holder, _ := os.Readlink(dir + "/" + strconv.Itoa(port)); (holder == owner) != (owner == kept) {
				t.Errorf("port %d of %s is booked by %q", port, owner, holder)
			}
		}
		return nil
	})
}

func TestAnotherUsersBookingCounts(t *testing.T) {
	parent, owner := t.TempDir(), t.TempDir()
	theirs := filepath.Join(parent, bookingsPrefix+"1234")
	if err := errors.Join(os.Mkdir(theirs, 0o755), os.Symlink(owner, filepath.Join(theirs, "10000"))); err != nil {
		t.Fatal(err)
	}
	if !isBooked(parent, 10000) || isBooked(parent, 10004) {
		t.Error("port 10000, and no other, should be booked")
	}
	os.Remove(owner)
	if isBooked(parent, 10000) {
		t.Error("the booking outlived its owner")
	}
}
