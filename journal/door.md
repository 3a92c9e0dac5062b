# A bank that waits costs almost nothing

The design is in `internal/node/admission/door.go` and `internal/shared/transport/porch.go`. The measurements follow.
