use crate::{
    Refusal,
    context::Files,
    docker::{self, Builds, Built, check_build},
    kind::{self, Command, Life, Load, check_config, check_image, default_config},
};
use lockstep_node_plan::{Build, Outside};
use serde_json::{Value, json};
use std::path::Path;

fn words(line: &str) -> Vec<String> {
    line.split(' ').map(str::to_owned).collect()
}

#[test]
fn kind_takes_flags_anywhere_and_refuses_others_by_name() {
    for line in
        ["load --name e2e docker-image a b", "load docker-image a -n e2e b", "-q load docker-image a b --name=e2e"]
    {
        let call = kind::Call::parse(&words(line)).unwrap();
        assert!(matches!(call.command, Some(Command::Load(Load::DockerImage { images })) if images == ["a", "b"]));
        assert_eq!(call.name.as_deref(), Some("e2e"));
    }
    let create = kind::Call::parse(&words("create cluster --retain --wait 5m -v=3 --config - --retain=false")).unwrap();
    assert_eq!(create.config.as_deref(), Some("-"));
    for (line, named) in
        [("build node-image", "not supported"), ("create cluster --huge", "--huge"), ("get", "not supp")]
    {
        assert!(kind::Call::parse(&words(line)).unwrap_err().message.contains(named), "{line}");
    }
}

/// Every sequence of up to eight creates, deletes and uses, against what kind would have done.
#[test]
fn a_create_succeeds_only_once_and_never_shows_what_a_delete_should_have_removed() {
    for sequence in 0..3u32.pow(8) {
        let (mut life, mut is_used, mut should_be_gone, mut creates) = (Life::Unasked, false, false, 0);
        for place in 0..8 {
            match sequence / 3u32.pow(place) % 3 {
                0 => {
                    let created = life.create("kind");
                    assert_eq!(created.is_ok(), creates == 0 && !should_be_gone, "{sequence}");
                    creates += u32::from(created.is_ok());
                    life = created.unwrap_or(life);
                }
                1 => (life, should_be_gone) = (life.delete(is_used), is_used),
                _ => is_used = true,
            }
        }
    }
}

#[test]
fn only_the_episodes_own_cluster_can_be_made() {
    let file = |keys: Value| {
        let mut file = default_config();
        file.as_object_mut().unwrap().extend(keys.as_object().unwrap().clone());
        file
    };
    let compare = |ours, theirs| check_config(&Outside { config: file(ours), ..Outside::default() }, &file(theirs));
    let two = json!({ "nodes": [{ "role": "control-plane" }, { "role": "worker" }] });
    let spelled = json!({ "name": "a", "nodes": [{}], "featureGates": {}, "networking": { "ipFamily": "ipv4" } });
    assert_eq!(compare(json!({}), spelled), Ok(()));
    assert_eq!(compare(two.clone(), json!({ "nodes": [{ "labels": null }, { "role": "worker" }] })), Ok(()));
    let others = [two, json!({ "featureGates": { "A": false } }), json!({ "networking": { "ipFamily": "dual" } })];
    for other in others {
        let key = format!("`{}`", other.as_object().unwrap().keys().next().unwrap());
        assert!(compare(json!({}), other.clone()).unwrap_err().message.contains(&key));
        assert!(compare(other, json!({})).unwrap_err().message.contains(&key));
    }
    assert!(check_config(&Outside { config: default_config(), ..Outside::default() }, &json!("text")).is_err());
    let is_ours = |image| check_image(image, ["v1.34.3"].into_iter()).is_ok();
    let images = ["kindest/node:v1.34.3@sha256:0", "kindest/node:v1.34.0", "acme/node:v1.34.3"];
    assert_eq!(images.map(is_ours), [true, false, false]);
}

/// `app:dev` was built outside from one file, whose digest is "then".
fn build(line: &str, digest_now: Option<&str>) -> Result<(), Refusal> {
    let read = |line: &str| {
        let docker::Call::Build(call) = docker::Call::parse(&words(line))? else { panic!("it is no build") };
        Ok((call.tags[0].clone(), call.recipe(Path::new("/p"), |_| Some("1".into()))?))
    };
    let (_, recipe) = read("build -t app:dev --build-arg V=1 --build-arg COMMIT=abc .")?;
    let built = Built {
        recipe,
        sources: [("/p/main.go".into(), "then".into())].into(),
        copied: [].into(),
        inherited: Vec::new(),
    };
    let builds = Builds::from([("docker.io/library/app:dev".into(), built)]);
    let build = Build {
        images: words("app:dev ko:dev"),
        run: words("make"),
        folder: "/p".into(),
        varying_args: words("COMMIT"),
        varying_files: Vec::new(),
    };
    let (image, recipe) = read(line)?;
    let outside = Outside { builds: vec![build], ..Outside::default() };
    check_build(&outside, &builds, (&image, &recipe, &[].into()), |_| digest_now.map(str::to_owned))
}

#[test]
fn a_build_succeeds_only_if_the_same_one_ran_outside() {
    let same = [
        "build -t app:dev --build-arg V=1 --platform= .",
        "--context default -D buildx --builder=ci b -t app:dev --build-arg V=1 .",
        "buildx build --load --rm --platform=linux/amd64 --tag docker.io/app:dev --build-arg=V -f ./Dockerfile /p/",
        "image build . --progress plain --provenance=false --label a=b -t app:dev --build-arg V=1 --build-arg COMMIT=",
    ];
    same.iter().for_each(|line| assert_eq!(build(line, Some("then")), Ok(()), "{line}"));
    let others = [
        ("-t app:other .", "no command"),
        ("-t ko:dev .", "no such `docker build`"),
        ("-t app:dev sub", "the context /p"),
        ("-t app:dev -f Dockerfile.old .", "the file /p/Dockerfile"),
        ("-t app:dev --target debug .", "--target"),
        ("-t app:dev --build-arg V=2 .", "--build-arg V"),
        ("-t app:dev --build-arg W=1 .", "--build-arg W"),
        ("-t app:dev -f - .", "standard input"),
        ("-t app:dev --secret id=key,src=k .", "--secret"),
        ("-t app:dev --push .", "--push"),
        ("-t app:dev --platform linux/arm64 .", "linux/arm64"),
    ];
    for (flags, named) in others {
        let refusal = build(&format!("build --build-arg V=1 {flags}"), Some("then")).unwrap_err();
        assert!(refusal.message.contains(named), "{flags}: {refusal}");
    }
    for now in [Some("edited"), None] {
        assert!(build(same[0], now).unwrap_err().message.contains("another /p/main.go"));
    }
}

#[test]
fn a_build_is_refused_if_the_test_lacks_a_file_that_the_image_took() {
    let Ok(docker::Call::Build(call)) = docker::Call::parse(&words("build -t app:dev .")) else { panic!() };
    let recipe = call.recipe(Path::new("/p"), |_| None).unwrap();
    let files = |names| Files::from_iter(words(names).iter().map(|name| (Path::new("/p").join(name), "same".into())));
    let check = |now, varying| {
        let copied = files("Dockerfile src/a.py src/local.env .venv/bin/a .venv/lib/b");
        let built = Built { recipe: recipe.clone(), sources: [].into(), copied, inherited: Vec::new() };
        let builds = Builds::from([("docker.io/library/app:dev".into(), built)]);
        let (images, run, folder, varying_files) = (words("app:dev"), words("make"), "/p".into(), words(varying));
        let build = Build { images, run, folder, varying_args: Vec::new(), varying_files };
        let outside = Outside { builds: vec![build], ..Outside::default() };
        check_build(&outside, &builds, ("app:dev", &recipe, &files(now)), |_| None).map_err(|it| it.to_string())
    };
    assert!(check("Dockerfile src/a.py", "other").unwrap_err().contains(r#"with [".venv", "src/local.env"], which"#));
    assert!(check("Dockerfile src/a.py", ".venv").unwrap_err().contains(r#"with ["src/local.env"], which"#));
    assert_eq!(check("Dockerfile src/a.py", ".venv src/local.env"), Ok(()));
    assert_eq!(check("Dockerfile src/a.py src/local.env", ".venv"), Ok(()));
}

#[test]
fn a_refusal_fails_the_episode_unless_it_is_known_to_be_harmless() {
    let of_docker = |line: &str| docker::is_harmless(&words(line), &words("kind-worker"));
    let harmless = "ps -a;-H unix:///d rm -f old;run -d registry:2;image rm a;buildx --builder ci inspect;push a;\
        logs kind-worker;network inspect kind;container stop other;compose down;system prune -f";
    harmless.split(';').for_each(|line| assert!(of_docker(line), "{line}"));
    let others = "--context default build .;buildx --builder ci build .;buildx b .;compose -f c.yaml build;compose up;\
        --tlsverify build .;container commit a b;image load;buildx bake;tag a b;something new;stop kind-worker;\
        cp a kind-worker:/a;network disconnect kind kind-worker;ps --filter label=io.x-k8s.kind.cluster";
    others.split(';').for_each(|line| assert!(!of_docker(line), "{line}"));
    let of_kind = |line: &str| kind::is_harmless(&words(line));
    assert!("get nodes;get it all;delete cluster;load docker-image a".split(';').all(of_kind));
    assert!(
        !"create cluster;-q create it;build node-image;load image-archive a;load docker-image a --nodes b"
            .split(';')
            .any(of_kind)
    );
}

#[test]
fn a_mount_must_be_as_the_nodes_got_it_or_as_the_test_did() {
    let mounted = lockstep_node_plan::Mounted { path: "/p/a".into(), fingerprint: Some("given".into()) };
    let outside = Outside { mounts: [("a".into(), mounted)].into(), ..Outside::default() };
    let is_taken = |(at_start, now): (Option<&str>, Option<&str>)| {
        let at_start = [("a".into(), at_start.map(str::to_owned))].into();
        kind::check_mounts(&outside, &at_start, |_| now.map(str::to_owned)).is_ok()
    };
    assert!([(None, None), (None, Some("given")), (Some("part"), Some("part"))].into_iter().all(is_taken));
    assert!(![(None, Some("other")), (Some("given"), Some("other")), (Some("given"), None)].into_iter().any(is_taken));
}
