package textfile

import (
	"regexp"
	"strconv"
)

var days = regexp.MustCompile(`^\d+(\.\d+)?d`)

// WithoutDays rewrites a duration such as "1d12h" for [time.ParseDuration], which knows no days.
func WithoutDays(duration string) string {
	return days.ReplaceAllStringFunc(duration, func(text string) string {
		count, _ := strconv.ParseFloat(text[:len(text)-1], 64)
		return strconv.FormatFloat(24*count, 'f', -1, 64) + "h"
	})
}
