//go:build !linux

package fault

import (
	"errors"
	"time"
)

func processorTimeOf(int) (time.Duration, error) { return 0, errors.New("that needs Linux") }
