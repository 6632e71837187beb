apiVersion: v2
name: privacy-relay
description: One cell of a fail-closed relay for live video through face-blurring workers
version: 0.4.0
kubeVersion: ">= 1.29.0-0"
