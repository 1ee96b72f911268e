<?php
// Doctrine's quick start. The argument is the URL of an empty database.
require 'Doctrine/ORM/autoload.php';
require 'Symfony/Component/Cache/autoload.php';

use Doctrine\ORM\Mapping as ORM;

#[ORM\Entity, ORM\Table(name: 'users')]
class User {
    #[ORM\Id, ORM\Column, ORM\GeneratedValue] public int $id;
    #[ORM\Column(length: 40, unique: true)] public string $name = 'ada';
}

#[ORM\Entity]
class Bug {
    #[ORM\Id, ORM\Column, ORM\GeneratedValue(strategy: 'IDENTITY')] public int $id;
    #[ORM\Column(type: 'json')] public array $labels = ['crash'];
    #[ORM\ManyToOne(cascade: ['persist'])] public User $reporter;
}

$config = Doctrine\ORM\ORMSetup::createAttributeMetadataConfiguration([], true);
$em = new Doctrine\ORM\EntityManager(Doctrine\DBAL\DriverManager::getConnection(['url' => $argv[1]]), $config);
$tool = new Doctrine\ORM\Tools\SchemaTool($em);
$classes = array_map($em->getClassMetadata(...), [User::class, Bug::class]);
$tool->updateSchema($classes, true);
echo json_encode($tool->getUpdateSchemaSql($classes, true)), "\n";
$bug = new Bug();
$bug->reporter = new User();
$em->wrapInTransaction(fn () => $em->persist($bug));
echo json_encode($em->createQuery('SELECT b, r FROM Bug b JOIN b.reporter r')->getArrayResult()), "\n";
$tool->dropSchema($classes);
