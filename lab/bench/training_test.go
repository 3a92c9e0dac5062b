package bench

import (
	"testing"
)

func TestTrainingDownloadsLowBitsExceptAtTheStartAndAtAJump(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	for name, rest := range map[string]string{
		"in groups":        "[cluster]\nnodes = 6\ngroup_banks = 2\n",
		"with key holders": "holders = 4\n",
	} {
		t.Run(name, func(t *testing.T) {
			w := parse(t, 4, 4, 4, 1, rest+"[values]\nstep = 0.003\njumps = [3]\n")
			rounds := pass(t, w, play(t, w, ownOptions(t))).Rounds
			const ciphertexts, highBytes = 5, 4096 // a byte of each coefficient
			whole := rounds[0].AggregateBytes
			low := whole - ciphertexts*highBytes
			for i, want := range []int64{whole, low, whole, low} {
				if got := rounds[i].AggregateBytes; got != want || rounds[i].BytesDownPerBank < got {
					t.Errorf("in round %d a bank needed %d bytes, want %d", i+1, got, want)
				}
			}
		})
	}
}
