package devcluster

import "syscall"

// dieWithParent keeps a crashed test or load generator from leaving nodes behind.
func dieWithParent(attr *syscall.SysProcAttr) { attr.Pdeathsig = syscall.SIGKILL }
