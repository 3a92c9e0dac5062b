// Package mutant is what the mutated copy of the code calls. Every mutant is compiled
// in at once, and the environment turns one of them on.
package mutant

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
)

const (
	// Active names the variable with the number of the mutant to turn on. They count from 1.
	Active = "SEALEDSUM_MUTANT"
	// Log names the variable with a file, which gets the number of each mutant that would have changed a value.
	Log = "SEALEDSUM_MUTANT_LOG"
)

var (
	active, _ = strconv.Atoi(os.Getenv(Active))
	log, _    = os.OpenFile(os.Getenv(Log), os.O_WRONLY|os.O_APPEND, 0)
	logged    [1 << 16]atomic.Bool
)

// strikes is called where a mutant would change a value, and reports whether it does.
func strikes(id int) bool {
	if log != nil && !logged[id].Load() && !logged[id].Swap(true) {
		fmt.Fprintln(log, id)
	}
	return id == active
}

// Never makes a condition false.
func Never(id int, is bool) bool { return is && !strikes(id) }

// Always makes a condition true.
func Always(id int, is bool) bool { return is || strikes(id) }

// Inverted negates a condition.
func Inverted(id int, is bool) bool { return is != strikes(id) }

// Ignored drops the error of a check.
func Ignored(id int, err error) error {
	if err != nil && strikes(id) {
		return nil
	}
	return err
}

// Less turns < into <=.
func Less[T cmp.Ordered](id int, a, b T) bool { return a < b || a == b && strikes(id) }

// AtMost turns <= into <.
func AtMost[T cmp.Ordered](id int, a, b T) bool { return a < b || a == b && !strikes(id) }

// More turns > into >=.
func More[T cmp.Ordered](id int, a, b T) bool { return Less(id, b, a) }

// AtLeast turns >= into >.
func AtLeast[T cmp.Ordered](id int, a, b T) bool { return AtMost(id, b, a) }
