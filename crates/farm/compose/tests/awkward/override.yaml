services:
  scalars:
    environment:
      OWN: !reset null
  child:
    command: [replaced]
    cap_drop: !reset []
    group_add: !override ["2"]
    depends_on:
      scalars: {condition: service_healthy}
