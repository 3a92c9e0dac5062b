package model

// This file says what a tensor's name suggests. Founding proposes roles from that. A layout of kit format 4 or older
// records no [Tensor.Sign], so these same rules give its tensors the roles that they have always had. They decide the
// bits of such a model's published rounds, and so must never change.

import (
	"regexp"
	"strings"
)

var (
	// PyTorch, Keras and MXNet have these names. Keras 2 adds ":0".
	statisticName = regexp.MustCompile(`^(.*[./_])?(running|moving)_(mean|var|variance|std)(:\d+)?$`)
	varianceName  = regexp.MustCompile(`(?i)(^|[./_])var(iance)?s?([_:][^./]*)?$`)
	logarithmName = regexp.MustCompile(`(?i)(^|[./_])log_[^./]*$`)
	// These know names such as obsVar and var1.
	joinedVarianceName  = regexp.MustCompile(`((?i:(^|[./_])(co)?var)|[a-z\d]Var)(iance)?s?([A-Z\d_:][^./]*)?$`)
	joinedLogarithmName = regexp.MustCompile(`(?i)log[^./]*$`)
)

func isStatistic(name string) bool { return statisticName.MatchString(name) }

func isRunningVariance(name string) bool { return isStatistic(name) && varianceName.MatchString(name) }

// mayBeVariance leaves out a logarithm, which often starts at 0 and is trained downwards.
func mayBeVariance(name string) bool {
	if varianceName.MatchString(name) {
		return isStatistic(name) || !logarithmName.MatchString(name)
	}
	return joinedVarianceName.MatchString(name) && !joinedLogarithmName.MatchString(name)
}

func wasKnownVariance(t Tensor) bool {
	isLogarithm := strings.Contains(strings.ToLower(t.Name), "log")
	return isRunningVariance(t.Name) || t.Buffer && varianceName.MatchString(t.Name) && !isLogarithm
}
