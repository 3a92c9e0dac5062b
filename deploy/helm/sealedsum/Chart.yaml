apiVersion: v2
name: sealedsum
description: One administrator's part of a SealedSum federation
version: 0.1.0
appVersion: 0.1.0
kubeVersion: ">=1.29.0-0"
