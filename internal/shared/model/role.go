package model

// Role says what becomes of a tensor in a round.
type Role string

// The roles.
const (
	// Trained is averaged, and takes an outer optimizer's step.
	Trained Role = "trained"
	// Buffer is averaged, and no more.
	Buffer Role = "buffer"
	// NonNegative is a buffer, such as a variance, that noise must not take below zero.
	NonNegative Role = "non_negative"
	// Constant is never sent, and keeps the founder's values.
	Constant Role = "constant"
	// Local is never sent, and is each bank's own.
	Local Role = "local"
)

var allRoles = []Role{Trained, Buffer, NonNegative, Constant, Local}

// The values of [Tensor.Sign].
const (
	anySign     = "any"
	nonNegative = "non_negative"
)

// metricsRoom is the tensor in which the Python package sends a bank's loss.
const metricsRoom = "sealedsum/metrics"

// Role returns the tensor's role.
func (t Tensor) Role() Role {
	switch {
	case t.Constant != "":
		return Constant
	case t.Local:
		return Local
	case t.isNonNegative():
		return NonNegative
	case t.IsBuffer():
		return Buffer
	}
	return Trained
}

// IsBuffer reports whether the tensor is not trained by gradients, so that no outer optimizer may move it.
func (t Tensor) IsBuffer() bool {
	return t.Buffer || t.Name == metricsRoom || !t.Stated && (isStatistic(t.Name) || varianceName.MatchString(t.Name))
}

// IsStatistic reports whether the tensor is named like a running statistic.
func (t Tensor) IsStatistic() bool { return isStatistic(t.Name) }

// IsVariance reports whether the tensor is known, and not only proposed, never to be negative.
func (t Tensor) IsVariance() bool {
	if t.Sign == "" {
		return wasKnownVariance(t)
	}
	return t.Sign == nonNegative && (t.Stated || wasKnownVariance(t))
}

// isNonNegative reports whether a fetch of whole weights takes noise below zero off the tensor.
func (t Tensor) isNonNegative() bool {
	return t.Sign == nonNegative || t.Sign == "" && mayBeVariance(t.Name)
}

// HasSignFlags reports whether a model of differences has flags that say if the tensor is negative at some bank.
func (t Tensor) HasSignFlags() bool {
	return t.Sign == nonNegative || t.Sign == "" && varianceName.MatchString(t.Name)
}

// isRaisedAfterAStep is isNonNegative for a model of differences.
func (t Tensor) isRaisedAfterAStep() bool { return t.HasSignFlags() && t.isNonNegative() }
