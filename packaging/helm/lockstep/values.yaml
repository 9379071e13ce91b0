# The image from scripts/image, in a registry of yours. Guests see its programs.
image: ""
# As in s3://bucket/prefix.
objects: ""
# The name of a Secret that has LOCKSTEP_TOKEN.
tokenSecret: lockstep
# Today's date, as `date -I` gives it, to begin a farm in an empty bucket.
newFarm: ""

controller:
  replicas: 3
  # Variables such as AWS_REGION or LOCKSTEP_RETENTION.
  env: {}
  # The name of a Secret with more of them, such as AWS_ACCESS_KEY_ID.
  envSecret: ""
  # For a role in place of keys, as with eks.amazonaws.com/role-arn.
  serviceAccountAnnotations: {}
  resources:
    requests: { cpu: "1", memory: 1Gi }
  nodeSelector: {}

agent:
  # An agent takes all of its node's cores, so give the farm nodes of its own.
  nodeSelector:
    lockstep: agent
  tolerations: []
  env: {}
  # How long a stopping agent has for moving its clusters.
  noticeSeconds: 60
